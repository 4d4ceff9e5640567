//! From format 2 to format 3.

use super::Step::{self, Add};
use crate::value::Value::Bool;

pub const STEPS: &[Step] = &[
    // The record and the stores.
    Add("JobRecord", "lacks_facts", || Bool(true)),
];
