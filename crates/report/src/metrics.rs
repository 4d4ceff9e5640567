//! The present moment, for Prometheus. Dashboards use these names: add freely, but rename none.

use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tessellate_figures::Doing;

use crate::live::Live;
use crate::run::Node;
use crate::words::key;

type Labels = Vec<(&'static str, String)>;
type Series = Vec<(Labels, f64)>;

pub fn metrics(live: &Live) -> String {
    let one = |value: f64| vec![(vec![], value)];
    let nodes = || live.nodes.iter().enumerate().map(|(at, it)| (("node", at.to_string()), it));
    let each = |value: fn(&Node) -> f64| nodes().map(|(n, it)| (vec![n], value(it))).collect();
    let activities = nodes().flat_map(|(label, node)| {
        Doing::ALL.map(|it| (vec![label.clone(), ("doing", key(it))], node.total.seconds(&[it])))
    });
    let states = ["starting", "running", "recovering"]
        .map(|state| (vec![("state", state.into())], f64::from(live.state == state)));
    let plain = |text: &str| text.replace(['"', '\\', '\n'], "_");
    let addresses = nodes().map(|(n, it)| (vec![n, ("address", plain(&it.address))], 1.0));
    let age = live.checkpoint_age_s.unwrap_or(live.wall_s);

    let gauges: [(_, _, Series); 10] = [
        ("state", "1 for the job's present state", states.into()),
        (
            "stalled",
            "1 while the job waits for a node, page or lock",
            one(live.stall.is_some().into()),
        ),
        ("epoch", "Rises with each recovery or change of nodes", one(live.epoch as f64)),
        ("uptime_seconds", "Since this launcher started", one(live.wall_s)),
        ("checkpoint_age_seconds", "Since the last checkpoint, or the launcher's start", one(age)),
        ("node_address", "Where each node is", addresses.collect()),
        ("cores", "That the node may use", each(|it| it.cores.into())),
        ("threads", "Of the program", each(|it| it.threads as f64)),
        ("guest_bytes", "The program's memory on the node", each(|it| it.guest_bytes as f64)),
        ("silent_seconds", "Since the node's last heartbeat", each(|it| it.silent_s)),
    ];
    let counters: [(_, _, Series); 6] = [
        ("checkpoints", "Committed", one(live.checkpoints_committed as f64)),
        ("recoveries", "From lost nodes", one(live.recoveries as f64)),
        ("cpu_seconds", "Used by the program's threads", each(|it| it.cpu_s)),
        ("thread_seconds", "What the threads were found doing", activities.collect()),
        ("remote_faults", "Waits for another node", each(|it| it.total.remote_faults as f64)),
        ("pages_sent", "Of 4 KiB", each(|it| it.total.pages_sent as f64)),
    ];

    let mut registry = Registry::with_prefix("tessellate");
    for (name, help, series) in gauges {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        series.iter().for_each(|(labels, value)| _ = family.get_or_create(labels).set(*value));
        registry.register(name, help, family);
    }
    for (name, help, series) in counters {
        let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
        series.iter().for_each(|(labels, value)| _ = family.get_or_create(labels).inc_by(*value));
        registry.register(name, help, family);
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    text
}
