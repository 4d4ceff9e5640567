//! Waiting for a store for as long as its disk is getting on.
//!
//! Many stores may share a disk, and then even a small sync waits for all that the others have written.
//! So the patience counts only from the disk's last sign of progress.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tessellate_net::Session;

use super::{Client, PATIENCE, ask, wait_up_to};
use crate::disk::{LOOKS, Vigil};
use crate::request::{Answer, Request};

impl Client {
    /// For a `session` whose answers wait for the disks of one or two `stores`. A client in haste gives no reprieve.
    pub(super) fn wait_for_disks(
        &self,
        session: &mut Session,
        stores: &[&str],
        patience: Duration,
    ) -> Answer<()> {
        if self.patience < PATIENCE {
            return wait_up_to(session, patience);
        }
        let client = Client { silences: Default::default(), ..self.clone() };
        let stores = Vec::from_iter(stores.iter().map(|it| it.to_string()));
        let mut vigil = Arc::<Mutex<Vigil>>::default();
        session.set_reprieve(Box::new(move |lapses| {
            if lapses == 1 {
                vigil = Arc::default();
            }
            let goes_on = vigil.lock().look();
            for (index, store) in stores.iter().cloned().enumerate().filter(|_| goes_on) {
                let (client, vigil) = (client.clone(), vigil.clone());
                // On a thread, so that a daemon that is paused is given up no later.
                let _ = thread::Builder::new().name("pulse".into()).spawn(move || {
                    let pulse =
                        client.dial(&store).and_then(|mut it| ask(&mut it, &Request::Pulse));
                    pulse.map(|it| vigil.lock().hear(index, it))
                });
            }
            goes_on
        }));
        wait_up_to(session, patience / LOOKS)
    }
}
