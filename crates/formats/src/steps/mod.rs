//! What turns each format's values into the next one's.
//!
//! A step names a type as the *old* format's files do: `Ledger`, or `Role'::Played` for one variant.
//! It is applied wherever that type is, after the steps for what is inside it. For a fact that the
//! old format lacks, choose the value that promises least.

mod from_1;
mod from_2;
mod from_3;
mod from_4;
mod from_5;

pub use self::from_1::UNKNOWN;
use crate::schema::Name;
use crate::value::Value;

#[allow(dead_code, reason = "a format may need no step of some kind")]
pub enum Step {
    /// New fields, which are all [`Value::Zero`].
    Zeroes(Name, &'static [Name]),
    Add(Name, Name, fn() -> Value),
    Remove(Name, &'static [Name]),
    Edit(Name, fn(&mut Value)),
    /// Only for the type in that file of the format, if another file has one of the same name.
    In(Name, &'static Step),
    /// This constant has changed, and a guest that has the old one in its memory still runs.
    Outlives(Name),
}

pub fn from(format: u32) -> &'static [Step] {
    [from_1::STEPS, from_2::STEPS, from_3::STEPS, from_4::STEPS, from_5::STEPS][format as usize - 1]
}

pub fn apply(format: u32, file: Name, root: &mut Value) {
    root.visit(&mut |value| {
        let &mut Value::Fields { of, variant, .. } = value else { return };
        let steps = from(format).iter();
        steps.filter(|it| it.is_for(file, of, variant)).for_each(|it| it.apply(value));
    });
}

impl Step {
    pub fn is_for(&self, file: Name, of: Name, variant: Option<Name>) -> bool {
        match *self {
            Step::Zeroes(it, _) | Step::Add(it, ..) | Step::Remove(it, _) | Step::Edit(it, _) => {
                it.strip_prefix(of).is_some_and(|it| {
                    it.is_empty() || variant.is_some() && it.strip_prefix("::") == variant
                })
            }
            Step::In(only, step) => only == file && step.is_for(file, of, variant),
            Step::Outlives(_) => false,
        }
    }

    fn apply(&self, value: &mut Value) {
        match *self {
            Step::Zeroes(_, fields) => fields.iter().for_each(|it| value.add(it, Value::Zero)),
            Step::Add(_, field, make) => value.add(field, make()),
            Step::Remove(_, fields) => fields.iter().for_each(|it| drop(value.take(it))),
            Step::Edit(_, edit) => edit(value),
            Step::In(_, step) => step.apply(value),
            Step::Outlives(_) => {}
        }
    }
}
