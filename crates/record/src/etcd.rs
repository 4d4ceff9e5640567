//! The record as one key in etcd, through the v3 JSON gateway. Its version is the key's.
//!
//! A request that gets no answer is sent to the next endpoint. Repeating a swap is safe, as only
//! one attempt can find the expected version; and once one is answered, no other can succeed.
//! One that every endpoint has refused for good is given up at once.
//!
//! etcd keeps every value that a key has had. So the record's bulk is cut out and put under a second
//! key, in the same transaction, and only when it changes. One checksum covers both.

mod history;

use std::ops::Range;
use std::str::FromStr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::StatusCode;

use crate::{Certificates, Entry, Error, Record, Version, seal};

/// Begins a value whose bulk has been cut out. Where that was follows, and then the rest.
const CUT: &[u8] = b"TESSCUT\x01";
/// Ends the second key.
const BULK: &str = "\0bulk";
const DEFAULT_PORT: u16 = 2379;
/// An election takes a second or two, and a request made just before it is never answered.
const ATTEMPT_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// gRPC's invalid argument, permission denied, out of range, unimplemented and unauthenticated.
const LASTING_CODES: [u64; 5] = [3, 7, 11, 12, 16];

/// Made from `etcd://HOST[:PORT],.../KEY`, or `etcds://` for TLS. The key must never be deleted
/// while a launcher lives.
pub struct Etcd {
    /// Each with its scheme.
    endpoints: Vec<String>,
    /// In base 64.
    key: String,
    bulk_key: String,
    /// The last version that we wrote, and the hash of its bulk.
    written: Mutex<Option<(Version, blake3::Hash)>>,
    /// How long to go on trying the endpoints in turn.
    pub patience: Duration,
    /// The endpoint to try first.
    favourite: AtomicUsize,
    agent: Agent,
}

/// The key at some moment.
struct Found {
    version: Version,
    /// When, in the whole of etcd's history, it took this value.
    revision: u64,
    sealed: Vec<u8>,
}

/// Why an attempt failed.
struct Failure {
    why: String,
    /// This endpoint would say the same again.
    is_lasting: bool,
}

impl Failure {
    fn passing(why: impl ToString) -> Failure {
        Failure { why: why.to_string(), is_lasting: false }
    }

    /// From a response that is not an answer.
    fn of(status: StatusCode, body: &[u8]) -> Failure {
        let error: Value = serde_json::from_slice(body).unwrap_or_default();
        let lasting = |why: &str| Failure { why: why.into(), is_lasting: true };
        match error["message"].as_str() {
            Some(why) if why.contains("too large") || why.contains("larger than max") => {
                lasting(&format!(
                    "{why}: the record holds the program's arguments and environment, so shorten \
                     them, or raise etcd's --max-request-bytes"
                ))
            }
            Some(why) if error["code"].as_u64().is_some_and(|it| LASTING_CODES.contains(&it)) => {
                lasting(why)
            }
            Some(why) => Failure::passing(why),
            None if status == StatusCode::NOT_FOUND => lasting(
                "it does not serve etcd's JSON gateway: check the port, and set \
                 `enable-grpc-gateway: true` if etcd has a --config-file",
            ),
            None if body.starts_with(b"CommonName of client") => lasting(
                "with authentication on, etcd's JSON gateway refuses a client certificate that \
                 has a common name: use one without, on an etcd that has no users",
            ),
            None => Failure::passing("it does not answer as etcd does"),
        }
    }
}

impl FromStr for Etcd {
    type Err = Error;

    fn from_str(url: &str) -> Result<Etcd, Error> {
        Etcd::open(url, &Certificates::from_environment())
    }
}

impl Etcd {
    pub fn open(url: &str, certificates: &Certificates) -> Result<Etcd, Error> {
        let malformed = || Error::Etcd(format!("{url} is not etcd[s]://HOST[:PORT],.../KEY"));
        // The cluster's own network is not behind whatever proxy the environment names.
        let settings = Agent::config_builder().proxy(None).http_status_as_error(false);
        let (scheme, settings, rest) = match url.split_once("://") {
            Some(("etcd", rest)) => ("http", settings, rest),
            Some(("etcds", rest)) => {
                ("https", settings.tls_config(certificates.load()?).https_only(true), rest)
            }
            _ => return Err(malformed()),
        };
        let (hosts, key) = (rest.split_once('/'))
            .filter(|(hosts, key)| !key.is_empty() && !hosts.split(',').any(str::is_empty))
            .ok_or_else(malformed)?;
        let endpoint = |host: &str| match host.contains(':') && !host.ends_with(']') {
            true => format!("{scheme}://{host}"),
            false => format!("{scheme}://{host}:{DEFAULT_PORT}"),
        };
        Ok(Etcd {
            endpoints: hosts.split(',').map(endpoint).collect(),
            key: BASE64.encode(key),
            bulk_key: BASE64.encode(format!("{key}{BULK}")),
            written: Mutex::default(),
            patience: Duration::from_secs(10),
            favourite: AtomicUsize::new(0),
            agent: settings.build().into(),
        })
    }

    /// Returns the answer, and whether an attempt before it went unanswered.
    fn call(&self, method: &str, request: &Value) -> Result<(Value, bool), Error> {
        let (started, mut attempts, mut refusals) = (Instant::now(), 0, 0);
        loop {
            let place = self.favourite.load(Ordering::Relaxed);
            let endpoint = &self.endpoints[place];
            let Failure { why, is_lasting } =
                match self.post(endpoint, method, request, ATTEMPT_PATIENCE) {
                    Ok(answer) => return Ok((answer, attempts > 0)),
                    Err(failure) => failure,
                };
            attempts += 1;
            refusals = if is_lasting { refusals + 1 } else { 0 };
            self.favourite.store((place + 1) % self.endpoints.len(), Ordering::Relaxed);
            if refusals == self.endpoints.len() || started.elapsed() >= self.patience {
                return Err(Error::Etcd(format!("{endpoint}: {why}")));
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    fn post(
        &self,
        endpoint: &str,
        method: &str,
        request: &Value,
        patience: Duration,
    ) -> Result<Value, Failure> {
        let url = format!("{endpoint}/v3/kv/{method}");
        let post = self.agent.post(url).config().timeout_global(Some(patience)).build();
        let mut response = post.send(request.to_string()).map_err(Failure::passing)?;
        let body = response.body_mut().read_to_vec().map_err(Failure::passing)?;
        let answer: Value = serde_json::from_slice(&body).unwrap_or_default();
        if answer["header"].is_object() {
            return Ok(answer);
        }
        Err(Failure::of(response.status(), &body))
    }

    /// Revision 0 is now.
    fn get(&self, revision: u64) -> Result<Option<Found>, Error> {
        found_in(&self.call("range", &json!({ "key": self.key, "revision": revision }))?.0)
    }

    /// Reads back through the key's history, to see who wrote `version`.
    fn holds(&self, version: Version, sealed: &[u8], now: Option<Found>) -> Result<bool, Error> {
        let mut found = now;
        while let Some(later) = found.as_ref().filter(|found| found.version > version) {
            found = self.get(later.revision - 1)?;
        }
        Ok(found.is_some_and(|found| found.sealed == sealed))
    }
}

impl Record for Etcd {
    fn read(&self) -> Result<Option<Entry>, Error> {
        let both =
            [&self.key, &self.bulk_key].map(|key| json!({ "request_range": { "key": key } }));
        let (answer, _) = self.call("txn", &json!({ "success": both }))?;
        let [found, bulk] = [0, 1].map(|it| found_in(&answer["responses"][it]["response_range"]));
        let Some(found) = found? else { return Ok(None) };
        let bulk = bulk?.map(|it| it.sealed).unwrap_or_default();
        let whole = put_together(&found.sealed, &bulk).ok_or(Error::Damaged)?;
        seal::open(found.version, &whole).map(Some)
    }

    fn swap(&self, expected: Version, bytes: &[u8]) -> Result<Version, Error> {
        self.swap_around(expected, bytes, 0..0)
    }

    fn swap_around(
        &self,
        expected: Version,
        bytes: &[u8],
        bulk: Range<usize>,
    ) -> Result<Version, Error> {
        let (key, version) = (&self.key, expected.next());
        let mut sealed = seal::seal(version, bytes);
        let put = |key, value: &[u8]| json!({ "request_put": { "key": key, "value": BASE64.encode(value) } });
        let (hash, mut puts) = (blake3::hash(&bytes[bulk.clone()]), Vec::new());
        if !bulk.is_empty() {
            let start = sealed.len() - bytes.len() + bulk.start;
            let (before, after) = (&sealed[..start], &sealed[start + bulk.len()..]);
            sealed = [CUT, &(start as u64).to_le_bytes(), before, after].concat();
            if *self.written.lock().expect("a panic aborts") != Some((expected, hash)) {
                puts.push(put(&self.bulk_key, &bytes[bulk]));
            }
        }
        puts.push(put(key, &sealed));
        let transaction = json!({
            "compare": [{ "key": key, "target": "VERSION", "result": "EQUAL", "version": expected.0 }],
            "success": puts,
            "failure": [{ "request_range": { "key": key } }],
        });
        let (answer, was_repeated) = self.call("txn", &transaction)?;
        let now = found_in(&answer["responses"][0]["response_range"])?;
        if answer["succeeded"] == true || (was_repeated && self.holds(version, &sealed, now)?) {
            *self.written.lock().expect("a panic aborts") = Some((version, hash));
            self.forget_history_if_due(version);
            return Ok(version);
        }
        Err(Error::Conflict)
    }
}

fn put_together(value: &[u8], bulk: &[u8]) -> Option<Vec<u8>> {
    let Some(cut) = value.strip_prefix(CUT) else { return Some(value.into()) };
    let (start, rest) = cut.split_first_chunk()?;
    let (before, after) = rest.split_at_checked(u64::from_le_bytes(*start) as usize)?;
    Some([before, bulk, after].concat())
}

/// The gateway leaves out whatever is empty, and writes 64-bit numbers as strings.
fn found_in(range: &Value) -> Result<Option<Found>, Error> {
    let parse = |pair: &Value| {
        let number = |field: &str| pair[field].as_str()?.parse().ok();
        let sealed = BASE64.decode(pair["value"].as_str()?).ok()?;
        Some(Found {
            version: Version(number("version")?),
            revision: number("mod_revision")?,
            sealed,
        })
    };
    range["kvs"].get(0).map(|pair| parse(pair).ok_or(Error::Damaged)).transpose()
}

#[test]
fn only_a_refusal_that_would_recur_is_lasting() {
    let of =
        |status, body: &str| Failure::of(StatusCode::from_u16(status).unwrap(), body.as_bytes());
    let named = of(400, "CommonName of client sending a request against gateway will be ignored");
    assert!(named.is_lasting && named.why.contains("common name"));
    assert!(of(400, r#"{"message":"etcdserver: user name is empty","code":3}"#).is_lasting);
    assert!(!of(503, r#"{"message":"etcdserver: leader changed","code":14}"#).is_lasting);
    assert!(!of(429, r#"{"message":"etcdserver: too many requests","code":8}"#).is_lasting);
    assert!(!of(502, "<html>Bad Gateway</html>").is_lasting);
}
