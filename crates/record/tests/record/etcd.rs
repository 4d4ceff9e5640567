use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use tessellate_harness::{EtcdCluster, lacks};
use tessellate_record::{Certificates, Error, Etcd, Record, Version};

use crate::{check_basics, check_race};

fn open(endpoints: &[String], key: &str) -> Etcd {
    let mut record: Etcd = format!("etcd://{}/{key}", endpoints.join(",")).parse().unwrap();
    record.patience = Duration::from_secs(60);
    record
}

#[test]
fn only_the_expected_version_is_replaced() {
    if EtcdCluster::is_missing() {
        return;
    }
    check_basics(&open(&EtcdCluster::start(1).endpoints, "job"));
}

#[test]
fn the_bulk_is_read_as_the_last_writer_had_it() {
    if EtcdCluster::is_missing() {
        return;
    }
    let cluster = EtcdCluster::start(1);
    let writers = [(); 2].map(|()| open(&cluster.endpoints, "job"));
    let turns = [(0, "1aa1"), (0, "2aa2"), (1, "3bb3"), (0, "4aa4"), (0, "5cc5"), (0, "6cc6")];
    for (version, (writer, text)) in (0..).zip(turns) {
        writers[writer].swap_around(Version(version), text.as_bytes(), 1..3).unwrap();
        assert!(writers[1 - writer].swap_around(Version(version), b"late", 1..3).is_err());
        assert_eq!(writers[1].read().unwrap().unwrap().bytes, text.as_bytes());
    }
}

#[test]
fn over_tls_each_side_must_prove_who_it_is() {
    if lacks(&["etcd", "openssl"]) {
        return;
    }
    let cluster = EtcdCluster::start_secure();
    let file = |name| Some(cluster.files.path().join(name));
    let right = Certificates {
        authority: file("ca.pem"),
        own: file("client.pem"),
        key: file("client.key"),
    };
    let (plain, secure) = (cluster.url("job"), cluster.url("job").replace("etcd:", "etcds:"));
    let mut record = Etcd::open(&secure, &right).unwrap();
    record.patience = Duration::from_secs(60);
    check_basics(&record);

    let wrongs = [
        (&secure, Certificates { authority: file("other.pem"), ..right.clone() }, "UnknownIssuer"),
        (&secure, Certificates { own: None, key: None, ..right.clone() }, "https://"),
        (&secure, Certificates { key: None, ..right.clone() }, "ETCDCTL_KEY"),
        (&secure, Certificates { key: file("other.key"), ..right.clone() }, "ETCDCTL_KEY"),
        (&secure, Certificates { authority: file("ca.key"), ..right.clone() }, "ETCDCTL_CACERT"),
        (&plain, right.clone(), "http://"),
    ];
    for (url, certificates, words) in wrongs {
        let outcome = Etcd::open(url, &certificates).and_then(|mut record| {
            record.patience = Duration::ZERO;
            record.read().map(drop)
        });
        let message = outcome.unwrap_err().to_string();
        assert!(message.contains(words), "{message}");
    }
}

#[test]
fn each_version_has_one_winner_while_a_member_dies() {
    if EtcdCluster::is_missing() {
        return;
    }
    let mut cluster = EtcdCluster::start(3);
    let (endpoints, victim) = (cluster.endpoints.clone(), &mut cluster.members[0]);
    let from_own_member = |me: u8| {
        let mut endpoints = endpoints.clone();
        endpoints.rotate_left(usize::from(me) % 3);
        open(&endpoints, "job")
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            let record = from_own_member(1);
            while record.read().unwrap().is_none_or(|entry| entry.version < Version(30)) {}
            victim.kill().unwrap();
        });
        check_race(from_own_member, 6, 150);
    });
}

/// Passes one request on, waits for its answer, runs `meanwhile`, and hangs up without a word.
fn swallow_answer(listener: TcpListener, etcd: &str, meanwhile: impl FnOnce()) {
    let (client, server) = (listener.accept().unwrap().0, TcpStream::connect(etcd).unwrap());
    thread::scope(|scope| {
        scope.spawn(|| io::copy(&mut &client, &mut &server));
        (&server).read_exact(&mut [0]).unwrap();
        meanwhile();
        client.shutdown(Shutdown::Both).unwrap();
    });
}

#[test]
fn a_swap_whose_answer_is_lost_learns_its_fate() {
    if EtcdCluster::is_missing() {
        return;
    }
    let cluster = EtcdCluster::start(1);
    let etcd = &cluster.endpoints[0];
    for (rival_first, rivals_after) in [(false, 0), (false, 3), (true, 0), (true, 3)] {
        let key = format!("job-{rival_first}-{rivals_after}");
        let rival = open(&cluster.endpoints, &key);
        assert_eq!(rival.read().unwrap(), None);
        if rival_first {
            rival.swap(Version::NONE, b"the same").unwrap();
        }
        let overtake = || {
            for version in 1..=rivals_after {
                rival.swap(Version(version), b"later").unwrap();
            }
        };
        let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
        let record = open(&[proxy.local_addr().unwrap().to_string(), etcd.clone()], &key);
        let outcome = thread::scope(|scope| {
            scope.spawn(|| swallow_answer(proxy, etcd, overtake));
            record.swap(Version::NONE, b"the same")
        });
        match outcome {
            Ok(Version(1)) if !rival_first => {}
            Err(Error::Conflict) if rival_first => {}
            outcome => panic!("{key}: {outcome:?}"),
        }
    }
}

#[test]
fn without_a_majority_nothing_is_read_or_decided() {
    if EtcdCluster::is_missing() {
        return;
    }
    let mut cluster = EtcdCluster::start(3);
    let mut record = open(&cluster.endpoints, "job");
    record.swap(Version::NONE, b"one").unwrap();
    for member in &mut cluster.members[1..] {
        member.kill().and_then(|()| member.wait()).unwrap();
    }
    record.patience = Duration::from_secs(1);
    assert!(matches!(record.read(), Err(Error::Etcd(_))));
    assert!(matches!(record.swap(Version(1), b"two"), Err(Error::Etcd(_))));
}

/// Since it never runs out of patience, only a refusal can end its call.
fn open_for_ever(endpoints: &[String]) -> Etcd {
    let mut record = open(endpoints, "job");
    record.patience = Duration::MAX;
    record
}

#[test]
fn a_record_that_is_too_large_is_not_offered_again() {
    if EtcdCluster::is_missing() {
        return;
    }
    let cluster = EtcdCluster::start(1);
    let record = open_for_ever(&cluster.endpoints);
    for len in [1_700_000, 3_000_000] {
        let message = record.swap(Version::NONE, &vec![7; len]).unwrap_err().to_string();
        assert!(message.contains("--max-request-bytes"), "{message}");
    }
    assert_eq!(record.read().unwrap(), None);
}

#[test]
fn a_member_without_the_gateway_is_passed_over_or_named() {
    if EtcdCluster::is_missing() {
        return;
    }
    let (without, with) =
        (EtcdCluster::start_with("--enable-grpc-gateway=false"), EtcdCluster::start(1));
    let message = open_for_ever(&without.endpoints).read().unwrap_err().to_string();
    assert!(message.contains("enable-grpc-gateway: true"), "{message}");
    check_basics(&open_for_ever(&[without.endpoints[0].clone(), with.endpoints[0].clone()]));
}
