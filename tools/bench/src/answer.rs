//! What a run computed, reduced to what must agree between runs.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::workload::Workload;

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    exact: String,
    figures: BTreeMap<String, f64>,
    tolerance: f64,
}

impl Answer {
    /// `script` runs a script where the workload left its output.
    pub fn read(workload: &Workload, script: impl Fn(&str) -> Result<String>) -> Result<Self> {
        let exact = script(&workload.answer)?;
        let (figures, tolerance) = match &workload.figures {
            Some(figures) => (parse_figures(&script(&figures.script)?)?, figures.tolerance),
            None => Default::default(),
        };
        Ok(Self { exact, figures, tolerance })
    }

    /// The error describes the difference from the first of `natives`.
    pub fn must_match_one_of(&self, natives: &[Self]) -> Result<()> {
        let matching = natives.iter().find(|native| self.must_match(native).is_ok());
        self.must_match(matching.or(natives.first()).context("no native answer")?)
    }

    fn must_match(&self, native: &Self) -> Result<()> {
        let (got, wanted) = (&self.exact, &native.exact);
        ensure!(got == wanted, "wrong answer: {got}; natively {wanted}");
        for (name, wanted) in &native.figures {
            let got = self.figures.get(name).with_context(|| format!("no figure for {name}"))?;
            let close = (got - wanted).abs() <= native.tolerance * wanted;
            ensure!(close, "wrong answer: {name} is {got}; natively {wanted}");
        }
        Ok(())
    }
}

fn parse_figures(text: &str) -> Result<BTreeMap<String, f64>> {
    let parse = |pair: &str| {
        let (name, number) = pair.split_once('=')?;
        Some((name.into(), number.parse().ok()?))
    };
    let figures: Option<_> = text.split(' ').map(parse).collect();
    figures.with_context(|| format!("not name=number pairs: {text:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(exact: &str, figures: &str) -> Answer {
        Answer { exact: exact.into(), figures: parse_figures(figures).unwrap(), tolerance: 0.001 }
    }

    #[test]
    fn only_figures_have_a_tolerance() {
        let native = answer("a", "count=10 total=10000");
        let matches = |exact, figures| answer(exact, figures).must_match(&native).is_ok();
        assert!(matches("a", "count=10 total=10002"));
        assert!(!matches("b", "count=10 total=10000"));
        assert!(!matches("a", "count=9 total=10000"));
        assert!(!matches("a", "count=10 total=10011"));
        assert!(!matches("a", "count=10"));
    }

    #[test]
    fn any_native_answer_will_do_but_no_other() {
        let natives = [answer("a", "n=1"), answer("b", "n=1")];
        assert!(answer("b", "n=1").must_match_one_of(&natives).is_ok());
        assert!(answer("c", "n=1").must_match_one_of(&natives).is_err());
        assert!(answer("a", "n=1").must_match_one_of(&[]).is_err());
    }
}
