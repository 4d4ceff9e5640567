//! Whether the job has taken its sample from the name of the scheduler's job.
//!
//! Nothing shows which variables a program reads, and an engine gives each submission a new name. So
//! that name counts if it is in the name of a file, and the command has not put it there.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tessellate_hostfs::Location;

use crate::Inputs;
use crate::check::REMEDY;

/// A variable that names the submission, with its first value and the other that it has now.
#[derive(Clone, Debug)]
pub struct Renamed {
    pub variable: &'static str,
    pub old: OsString,
    pub new: OsString,
}

impl Renamed {
    /// With the new name for each word that is the old one. `None` if there is none.
    pub fn applied_to(&self, text: &[u8]) -> Option<Vec<u8>> {
        let (old, mut result, mut at) = (self.old.as_bytes(), Vec::new(), 0);
        let is_edge = |place: Option<usize>| {
            place.and_then(|it| text.get(it)).is_none_or(|it| !it.is_ascii_alphanumeric())
        };
        while at < text.len() {
            let is_word = !old.is_empty()
                && text[at..].starts_with(old)
                && is_edge(at.checked_sub(1))
                && is_edge(Some(at + old.len()));
            result.extend(if is_word { self.new.as_bytes() } else { &text[at..=at] });
            at += if is_word { old.len() } else { 1 };
        }
        (result != text).then_some(result)
    }

    /// What a new run would use instead. The way to the working directory is not the program's choice.
    fn other_name(&self, name: &Path, home: &Path) -> Option<PathBuf> {
        let shared = name.ancestors().find(|it| home.starts_with(it))?;
        let rest = self.applied_to(name.strip_prefix(shared).ok()?.as_os_str().as_bytes())?;
        Some(shared.join(OsString::from_vec(rest)))
    }

    /// Any program reads files with common words in their names, so one counts only if the other exists.
    pub fn check<'a>(
        &self,
        inputs: &'a Inputs,
        mut outputs: impl Iterator<Item = &'a Location>,
    ) -> Result<()> {
        let home = std::env::current_dir()?;
        let read = inputs.names().chain(inputs.used_up.keys());
        let mut read = read.filter(|it| self.other_name(it, &home).is_some_and(|it| it.exists()));
        let is_named_so = |it: &&Location| self.other_name(it, &home).is_some();
        let mut childrens = inputs.children.made.iter();
        if let Some(name) = read
            .next()
            .or_else(|| outputs.find(is_named_so))
            .or_else(|| childrens.find(is_named_so))
        {
            bail!(
                "the job had another ${}, and has used {}, which is named after that; {REMEDY}",
                self.variable,
                name.display()
            );
        }
        Ok(())
    }
}

#[test]
fn only_whole_words_below_the_way_home_are_the_submissions_name() {
    let renamed = Renamed { variable: "JOB_NAME", old: "s1".into(), new: "s2".into() };
    let other = |name: &str| renamed.other_name(name.as_ref(), "/s1/work".as_ref());
    assert_eq!(other("/s1/reads/s1/s1_R1.fq"), Some("/s1/reads/s2/s2_R1.fq".into()));
    assert_eq!(other("/s1/work/s10.fq"), None);
}
