//! Slurm's ways of writing lists briefly.

/// Far more than a job can use. It keeps a slip of the hand from filling memory.
const MOST: usize = 1 << 16;

/// `n[01-03,7],gpu` and the like, in order.
pub fn expand(list: &str) -> Option<Vec<String>> {
    let (mut names, mut is_in_brackets) = (Vec::new(), false);
    let is_separator = |letter| {
        is_in_brackets = letter == '[' || is_in_brackets && letter != ']';
        letter == ',' && !is_in_brackets
    };
    for pattern in list.split(is_separator) {
        names.extend(expand_one(pattern)?);
    }
    names.iter().all(|name| !name.is_empty() && !name.contains(']')).then_some(names)
}

fn expand_one(pattern: &str) -> Option<Vec<String>> {
    let Some((prefix, rest)) = pattern.split_once('[') else { return Some(vec![pattern.into()]) };
    let (ranges, rest) = rest.split_once(']')?;
    let (endings, mut names) = (expand_one(rest)?, Vec::new());
    for range in ranges.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (width, numbers) = (first.len(), first.parse::<u32>().ok()?..=last.parse().ok()?);
        if numbers.is_empty() {
            return None;
        }
        for number in numbers {
            names.extend(endings.iter().map(|ending| format!("{prefix}{number:0width$}{ending}")));
            if names.len() > MOST {
                return None;
            }
        }
    }
    Some(names)
}

/// `72(x2),36` and the like.
pub fn counts(list: &str) -> Option<Vec<usize>> {
    let mut counts = Vec::new();
    for run in list.split(',') {
        let (count, times) = run.trim_end_matches(')').split_once("(x").unwrap_or((run, "1"));
        counts.extend(vec![count.parse::<usize>().ok()?; times.parse::<u16>().ok()?.into()]);
    }
    Some(counts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_keep_their_order_and_their_zeroes() {
        let names = |list| expand(list).unwrap().join(" ");
        assert_eq!(names("n[08-10,3],gpu"), "n08 n09 n10 n3 gpu");
        assert_eq!(names("r[1-2]n[9-10]-ib"), "r1n9-ib r1n10-ib r2n9-ib r2n10-ib");
        assert_eq!(counts("72(x2),36").unwrap(), [72, 72, 36]);
    }

    #[test]
    fn nonsense_is_refused() {
        for list in ["", "a,,b", "n[1-", "n1]", "n[3-1]", "n[a]", "n[0-4000000000]"] {
            assert_eq!(expand(list), None, "{list}");
        }
        assert_eq!(counts("4(x)"), None);
    }
}
