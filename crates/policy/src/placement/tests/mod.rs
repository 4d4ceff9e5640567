//! The controller against models of programs.

mod models;
