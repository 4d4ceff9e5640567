//! `tessellate run`.

use std::{panic, process};

use anyhow::Result;
use tessellate_launcher::{Nodes, OWN_FAILURE, Options, tell_user};
use tessellate_net::{Key, SlowLink};
use tessellate_origin::resolve_program;
use tessellate_wire::{Consistency, Placement};

use crate::cli::{self, RunArguments};
use crate::{credentials, key_file};

pub fn run(arguments: RunArguments) -> Result<u8> {
    // An abort would read as the program's own SIGABRT.
    panic::set_hook(Box::new(|panic| {
        tell_user(format_args!("internal error: {panic}"));
        process::exit(OWN_FAILURE.into())
    }));
    tessellate_launcher::run(&options(arguments)?)
}

fn options(arguments: RunArguments) -> Result<Options> {
    let program = resolve_program(&arguments.command[0])?;
    let (nodes, key) = match &arguments.key {
        Some(file) => (Nodes::Hosts(arguments.hosts), key_file::read(file)?),
        None => (local_nodes(&arguments), Key::generate()),
    };
    Ok(Options {
        program,
        args: arguments.command,
        nodes,
        credentials: credentials(key),
        memory_per_node: arguments.memory_per_node,
        placement: match arguments.placement {
            cli::Placement::Auto => Placement::Auto,
            cli::Placement::Spread => Placement::Spread,
        },
        read_ahead: !arguments.no_read_ahead,
        consistency: match arguments.consistency {
            cli::Consistency::Native => Consistency::Native,
            cli::Consistency::Sequential => Consistency::Sequential,
        },
        migrate_every: arguments.migrate_every,
        job_dir: arguments.job_dir,
        stats: arguments.stats,
    })
}

fn local_nodes(arguments: &RunArguments) -> Nodes {
    let slow_link = match (arguments.link_delay, arguments.link_rate) {
        (None, None) => None,
        (delay, bytes_per_second) => {
            Some(SlowLink { round_trip: delay.unwrap_or_default(), bytes_per_second })
        }
    };
    Nodes::Local { count: arguments.nodes, cores_each: arguments.cores_per_node, slow_link }
}
