//! `tessellate run --binary NAME -- SCRIPT`, and each run of that binary.

use std::env;
use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::Result;
use tessellate_launcher::tell_user;
use tessellate_origin::resolve_program;
use tessellate_wrap::Choice;

use crate::cli::RunArguments;
use crate::places::Places;

/// Each run is given all of our own options again.
pub fn run(arguments: &RunArguments) -> Result<u8> {
    resolve_program(&arguments.command[0])?;
    let (choice, directory) = (Choice::new(&arguments.binary)?, env::current_dir()?);
    let mut options = Vec::from_iter(env::args_os().skip(1));
    options.truncate(options.len() - arguments.command.len());
    options.pop_if(|last| last == "--");
    let mut places = Places::default();
    let stand_in = |binary: &Path, number: u32, pid: i32| {
        let (place, number) = (places.next(pid).into(), number.to_string().into());
        let (binary, directory) = (binary.into(), directory.clone().into());
        let inner = ["--inside".into(), binary, directory, number, place, "--".into()];
        [&options[..], &inner].concat()
    };
    let stop_signals = arguments.stopping.signals();
    let outcome = tessellate_wrap::run(&arguments.command, &choice, &stop_signals, stand_in)?;
    if outcome.runs == 0 {
        tell_user(format_args!(
            "warning: nothing was spread, since {} never ran: give --binary one of {}",
            arguments.binary.join(" or "),
            Vec::from_iter(outcome.others).join(", ")
        ));
    }
    Ok(outcome.status)
}

/// For one run: returns its binary, and its place in the script. That may have left the directory
/// where paths were given.
pub fn enter(arguments: &mut RunArguments) -> Option<(OsString, Vec<u8>)> {
    let [binary, directory, number, place] =
        std::mem::take(&mut arguments.inside).try_into().ok()?;
    let RunArguments { key, job_dir, stats, launching, watching, .. } = arguments;
    stats.iter_mut().for_each(|stats| _ = stats.add_extension(&number));
    let (report, log, trace) = (&mut watching.report, &mut watching.log, &mut watching.trace);
    trace.iter_mut().for_each(|trace| _ = trace.add_extension(&number));
    report.iter_mut().for_each(|page| _ = page.set_extension(format!("{}.html", number.display())));
    for path in
        [key, job_dir, stats, report, log, trace, &mut launching.hostfile, &mut launching.store]
    {
        *path = path.take().map(|path| Path::new(&directory).join(path));
    }
    Some((binary, place.into_encoded_bytes()))
}

/// Otherwise only the interpreter is spread, and what it starts runs on this machine.
pub fn warn_if_script(program: &Path) {
    let mut head = [0; 2];
    if File::open(program).and_then(|mut it| it.read_exact(&mut head)).is_ok() && head == *b"#!" {
        tell_user(format_args!(
            "warning: {} is a script: to spread a program that it starts, add --binary NAME",
            program.display()
        ));
    }
}
