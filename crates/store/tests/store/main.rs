//! Real stores in temporary directories, reached over loopback.

mod fencing;
mod reading;
mod site;
mod writing;
