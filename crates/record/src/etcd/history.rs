//! Keeps the records' old versions from filling an etcd that never compacts.
//!
//! A compaction takes the history of every key. So there is none if etcd has any key but ours.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use serde_json::json;

use super::{BULK, Etcd};
use crate::Version;

const VERSIONS_BETWEEN: u64 = 4;
/// The launcher's lease is waiting to be renewed.
const PATIENCE: Duration = Duration::from_millis(250);
const MOST_KEYS: usize = 512;

impl Etcd {
    /// If it fails, the next time will do.
    pub(super) fn forget_history_if_due(&self, version: Version) -> Option<()> {
        version.0.is_multiple_of(VERSIONS_BETWEEN).then_some(())?;
        let endpoint = &self.endpoints[self.favourite.load(Ordering::Relaxed)];
        let all = BASE64.encode([0]);
        let request =
            json!({ "key": all, "range_end": all, "keys_only": true, "limit": MOST_KEYS });
        let found = self.post(endpoint, "range", &request, PATIENCE).ok()?;
        let pairs = found["kvs"].as_array().filter(|_| found["more"] != true)?;
        let keys = pairs.iter().map(|it| BASE64.decode(it["key"].as_str()?).ok());
        are_all_records(&keys.collect::<Option<_>>()?).then_some(())?;
        let request = json!({ "revision": found["header"]["revision"], "physical": true });
        self.post(endpoint, "compaction", &request, PATIENCE).ok().map(drop)
    }
}

/// Whoever deletes a record may leave its bulk.
fn are_all_records(keys: &BTreeSet<Vec<u8>>) -> bool {
    let bulk = BULK.as_bytes();
    keys.iter().all(|key| key.ends_with(bulk) || keys.contains(&[key, bulk].concat()))
}
