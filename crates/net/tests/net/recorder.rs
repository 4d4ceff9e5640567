//! A handler that lets a test wait for what a mesh receives.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use serde_bytes::Bytes;
use tessellate_net::{Handler, IoThreads, Lane, Loss, Membership, Mesh, decode};
use tessellate_types::{JobTime, NodeId};

use crate::cluster::Setup;

const PATIENCE: Duration = Duration::from_secs(30);

pub struct Letter {
    pub from: NodeId,
    pub lane: Lane,
    pub number: u64,
    pub body: Vec<u8>,
    /// The receiver's job clock.
    pub received: JobTime,
    /// The host's clock, which that may lag.
    pub arrived: JobTime,
}

/// A letter, or a loss.
type News = Result<Letter, (NodeId, Loss)>;

struct Recorder(Mesh, Sender<News>);

impl Handler for Recorder {
    fn on_message(&self, from: NodeId, bytes: &[u8]) {
        let (received, arrived) = (self.0.now(), tessellate_net::monotonic_now());
        let (lane, number, body): (_, _, &[u8]) = decode(bytes).unwrap();
        let _ =
            self.1.send(Ok(Letter { from, lane, number, body: body.into(), received, arrived }));
    }

    fn on_lost(&self, peer: NodeId, why: Loss) {
        let _ = self.1.send(Err((peer, why)));
    }
}

pub struct Member {
    pub mesh: Mesh,
    news: Receiver<News>,
}

impl Member {
    /// Starts a mesh that belongs to no [`Setup`].
    pub fn of(mesh: Mesh) -> Member {
        let (recorder, news) = channel();
        mesh.start(Arc::new(Recorder(mesh.clone(), recorder)), IoThreads::default()).unwrap();
        Member { mesh, news }
    }

    pub fn post(&self, to: u16, lane: Lane, number: u64, body: &[u8]) {
        self.mesh.send(NodeId(to), lane, &(lane, number, Bytes::new(body)));
    }

    pub fn news(&self) -> News {
        self.news.recv_timeout(PATIENCE).expect("something arrives")
    }

    pub fn letter(&self) -> Letter {
        self.news().unwrap()
    }
}

/// The workers, then the launcher.
pub fn start(setup: Setup) -> (Membership, Vec<Member>) {
    let mut members = Vec::new();
    let (membership, _) = setup.start(|mesh| {
        let (recorder, news) = channel();
        members.push(Member { mesh: mesh.clone(), news });
        Recorder(mesh.clone(), recorder)
    });
    members.sort_by_key(|member| member.mesh.id());
    (membership, members)
}
