//! A share of the checks that takes seconds. `scripts/campaign-protocol` runs the rest.

use tessellate_sim::coverage::Mark;
use tessellate_sim::simulate::{WITH_EXCERPTS, WITH_KEPT_PAGES};
use tessellate_sim::{exhaust, simulate};

#[test]
fn simulated_clusters_keep_the_promises_and_take_every_rare_path() {
    let run = |seeds| simulate::run_all(seeds).unwrap_or_else(|failure| panic!("{failure}"));
    let of_excerpts = [Mark::ExcerptLent, Mark::ExcerptRecalled, Mark::SealedPageCopied];
    let of_kept_pages = [Mark::CopyRestored, Mark::KeptCopyHadChanged, Mark::RestoredCopyRefused];
    assert_eq!(run(0..5_000).missed(), [of_kept_pages, of_excerpts].concat());
    let coverage = run(WITH_EXCERPTS..WITH_EXCERPTS + 2_000);
    assert!(of_excerpts.iter().all(|&mark| coverage.count(mark) > 0));
    let coverage = run(WITH_KEPT_PAGES..WITH_KEPT_PAGES + 2_000);
    assert!(of_kept_pages.iter().all(|&mark| coverage.count(mark) > 0));
}

#[test]
fn a_seed_decides_everything() {
    for seed in 0..50 {
        assert_eq!(simulate::run(seed, false).ok(), simulate::run(seed, false).ok());
    }
}

#[test]
fn small_clusters_keep_the_promises_in_every_order() {
    for scenario in exhaust::scenarios().iter().filter(|scenario| !scenario.large) {
        let report = exhaust::check(scenario).unwrap_or_else(|failure| panic!("{failure}"));
        assert_eq!(report.missed, [], "in {}", scenario.name);
    }
}
