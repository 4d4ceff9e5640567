//! Stops a native program now and then, and emulates one of its threads with its tables' lines absent.

mod image;
mod sample;

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use image::Image;
use procfs::process::Process;
use sample::Tally;
use tessellate_runahead::Interpreter;
use tessellate_sys::frozen::{Freezing, Frozen};

/// Measures how many of a native program's scattered accesses running ahead finds at each stall.
/// The program is killed after the last sample
#[derive(Parser)]
struct Options {
    /// How long the program runs before each sample
    #[arg(long, default_value = "500ms", value_parser = humantime::parse_duration)]
    every: Duration,
    #[arg(long, default_value_t = 5)]
    samples: u32,
    /// An anonymous mapping of this many MiB counts as a table
    #[arg(long, default_value_t = 32)]
    table_mib: u64,
    /// The most lines that one run ahead may reach
    #[arg(long, default_value_t = 256)]
    window: usize,
    #[arg(required = true, last = true)]
    command: Vec<String>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let (program, arguments) = (&options.command[0], &options.command[1..]);
    let child = Command::new(program).args(arguments).stdout(Stdio::null()).spawn();
    let mut child = child.with_context(|| format!("cannot start {program}"))?;
    let total = measure(&options, &mut child);
    child.kill()?;
    child.wait()?;
    let total = total?;
    ensure!(total.stalls > 0, "no sample reached a table: try a smaller --table-mib or --every");
    println!("all: {total}");
    Ok(())
}

fn measure(options: &Options, child: &mut std::process::Child) -> Result<Tally> {
    let (process, mut total) = (Process::new(child.id() as i32)?, Tally::default());
    let mut interpreter = Interpreter::new()?;
    for number in 1..=options.samples {
        std::thread::sleep(options.every);
        if child.try_wait()?.is_some() {
            break;
        }
        // A thread may end meanwhile.
        let freeze = |id| Freezing::begin(id).and_then(Freezing::finish).ok();
        let threads: Vec<Frozen> =
            process.tasks()?.flatten().filter_map(|it| freeze(it.tid)).collect();
        let Some(thread) = threads.iter().rfind(|it| it.interrupted_call().is_none()) else {
            continue;
        };
        let Some(vectors) = thread.vector_state()? else { continue };
        if interpreter.is_full() {
            interpreter = Interpreter::new()?;
        }
        let image = Image::new(&process, options.table_mib << 20)?;
        let tally =
            sample::sample(image, &thread.registers(), vectors, &mut interpreter, options.window)?;
        if tally.stalls > 0 {
            println!("{number}: {tally}");
            total.add(&tally);
        }
    }
    Ok(total)
}
