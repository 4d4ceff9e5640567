//! The command line, the launcher and the daemon, as a user meets them.

mod bad_input;
mod control;
mod failures;
mod hosts;
mod live;
mod placement;
mod strangers;
mod support;
