//! `tessellate trace`.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::num::ParseIntError;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use tessellate_report::trace::{Selection, summary, write_events, write_perfetto};
use tessellate_trace::file::Trace;
use tessellate_types::{Addr, Tid};

use crate::cli::values;

#[derive(Args)]
pub struct TraceArguments {
    /// What `tessellate run --trace` wrote
    file: PathBuf,
    /// Leave out what began earlier in the run than this
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    from: Option<Duration>,
    /// Leave out what began later than this
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    until: Option<Duration>,
    /// Look only at the page of this address, in hexadecimal
    #[arg(long, value_name = "ADDRESS", value_parser = address)]
    page: Option<Addr>,
    /// Look only at this thread
    #[arg(long, value_name = "TID")]
    thread: Option<i32>,
    /// How many pages, instructions and threads to list
    #[arg(long, value_name = "N", default_value_t = 10)]
    rows: usize,
    /// Print each event on a line, instead of the summary
    #[arg(long, conflicts_with = "perfetto")]
    events: bool,
    /// Write the events as JSON that ui.perfetto.dev opens, instead of the summary
    #[arg(long, value_name = "FILE")]
    perfetto: Option<PathBuf>,
}

fn address(text: &str) -> Result<Addr, ParseIntError> {
    u64::from_str_radix(text.trim_start_matches("0x"), 16).map(Addr)
}

pub fn run(arguments: TraceArguments) -> Result<()> {
    let TraceArguments { file, from, until, page, thread, rows, events, perfetto } = arguments;
    let trace = Trace::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let selection = Selection { from, until, page: page.map(Addr::page), thread: thread.map(Tid) };
    if let Some(path) = perfetto {
        let written = File::create(&path).map(BufWriter::new).and_then(|mut out| {
            write_perfetto(&mut out, &trace, selection)?;
            out.flush()
        });
        return written.with_context(|| format!("cannot write {}", path.display()));
    }
    let out = &mut BufWriter::new(io::stdout().lock());
    let written = match events {
        true => write_events(out, &trace, selection),
        false => summary(out, &trace, selection, rows),
    };
    match written.and_then(|()| out.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        other => Ok(other?),
    }
}
