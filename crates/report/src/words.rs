//! Names and units, the same wherever they appear.

use tessellate_figures::Doing;

pub fn label(doing: Doing) -> &'static str {
    match doing {
        Doing::Computing => "computing",
        Doing::Core => "waiting for a core",
        Doing::Page => "waiting for pages",
        Doing::FoughtPage => "waiting for contended pages",
        Doing::Lock => "waiting for locks",
        Doing::Threads => "waiting for other threads",
        Doing::Call => "in files and system calls",
        Doing::Runtime => "waiting for Tessellate",
        Doing::Checkpoint => "stopped for a checkpoint",
        Doing::Sleep => "sleeping",
    }
}

/// As in JSON.
pub fn key(doing: Doing) -> String {
    serde_json::json!(doing).as_str().expect("it has no fields").into()
}

pub fn time(seconds: f64) -> String {
    let whole = seconds.round() as u64;
    match seconds {
        ..0.9995 => format!("{:.0} ms", seconds * 1e3),
        ..99.95 => format!("{seconds:.1} s"),
        ..3599.5 => format!("{} min {} s", whole / 60, whole % 60),
        _ => format!("{} h {} min", whole / 3600, whole / 60 % 60),
    }
}

pub fn bytes(count: f64) -> String {
    tessellate_types::Size(count as u64).to_string()
}

/// In powers of 1,000, as the command line takes it.
pub fn rate(bytes_per_s: f64) -> String {
    format!("{:.0} MB/s", bytes_per_s / 1e6)
}

/// Zero if there is no whole.
pub fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

pub fn percent(part: f64, whole: f64) -> String {
    format!("{:.0}%", 100.0 * ratio(part, whole))
}

pub fn counted(count: usize, noun: &str) -> String {
    if let Some(stem) = noun.strip_suffix('y').filter(|_| count != 1) {
        return format!("{count} {stem}ies");
    }
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// As Slurm writes them, like `n[01-03,07],big`.
pub fn host_list<'a>(hosts: impl IntoIterator<Item = &'a str>) -> String {
    let mut hosts = Vec::from_iter(hosts);
    hosts.dedup();
    let split = |host: &'a str| host.split_at(host.trim_end_matches(char::is_numeric).len());
    let hosts = Vec::from_iter(hosts.into_iter().map(split));
    let follows = |a: &(&str, &str), b: &(&str, &str)| {
        a.1.parse::<u64>().is_ok_and(|before| b.1.parse() == Ok(before + 1))
    };
    let range = |run: &[(&str, &str)]| match run {
        [first, .., last] => format!("{}-{}", first.1, last.1),
        _ => run[0].1.into(),
    };
    let family = |hosts: &[(&str, &str)]| match hosts {
        [(stem, number)] => format!("{stem}{number}"),
        _ => format!(
            "{}[{}]",
            hosts[0].0,
            Vec::from_iter(hosts.chunk_by(follows).map(range)).join(",")
        ),
    };
    let are_kin =
        |a: &(&str, &str), b: &(&str, &str)| a.0 == b.0 && !a.1.is_empty() && !b.1.is_empty();
    Vec::from_iter(hosts.chunk_by(are_kin).map(family)).join(",")
}

/// Cuts `text` to `width` characters, and keeps a hostile symbol from steering the terminal.
pub fn fit(text: &str, width: usize) -> String {
    let mut kept = Vec::from_iter(text.chars().filter(|it| !it.is_control()));
    if kept.len() > width {
        kept.truncate(width.saturating_sub(1));
        kept.push('~');
    }
    kept.into_iter().collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn hosts_are_listed_as_slurm_would() {
        let hosts = ["n01", "n02", "n03", "n07", "big", "big", "m1"];
        assert_eq!(super::host_list(hosts), "n[01-03,07],big,m1");
    }
}
