//! The harness itself, on plain Linux.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use tessellate_harness::{Build, Linkage, Run, Status, lacks};

fn shell(script: &str) -> Run {
    Run::native("/bin/sh").args(["-c", script])
}

/// Writes a program that exits with the `STATUS` of the header beside it.
fn program_exiting_with(status: i32, directory: &Path) -> Result<Build> {
    let source = directory.join("exit.c");
    fs::write(directory.join("status.h"), format!("#define STATUS {status}\n"))?;
    fs::write(&source, "#include \"status.h\"\nint main(void) { return STATUS; }\n")?;
    Ok(Build::new(source))
}

fn status_of(build: &Build) -> Result<Status> {
    Ok(Run::native(build.compile()?).finish()?.status)
}

#[test]
fn streams_status_and_files_are_kept() -> Result<()> {
    let outcome = shell("ls; cat; echo $WORD >&2; echo kept > file; exit 3")
        .stdin("in\n")
        .env("WORD", "err")
        .finish()?;
    assert_eq!((outcome.stdout.as_str(), outcome.stderr.as_str()), ("in\n", "err\n"));
    assert_eq!(outcome.status, Status::Exited(3));
    assert_eq!(fs::read_to_string(outcome.directory().join("file"))?, "kept\n");
    Ok(())
}

#[test]
fn a_fatal_signal_reads_as_in_a_shell() -> Result<()> {
    assert_eq!(shell("kill -TERM $$").finish()?.status, Status::Exited(143));
    Ok(())
}

#[test]
fn a_timeout_ends_grandchildren_too() -> Result<()> {
    let outcome = shell("sleep 600 & echo $!; wait").timeout(Duration::from_secs(2)).finish()?;
    assert_eq!(outcome.status, Status::TimedOut);
    // A dead process has no command line, even before it is reaped.
    let command_line = format!("/proc/{}/cmdline", outcome.stdout.trim().parse::<u32>()?);
    let dies = (0..1000).any(|_| {
        thread::sleep(Duration::from_millis(10));
        fs::read(&command_line).unwrap_or_default().is_empty()
    });
    assert!(dies, "the grandchild survived");
    Ok(())
}

#[test]
fn every_linkage_builds_from_many_threads_at_once() -> Result<()> {
    if lacks(&["musl-gcc"]) {
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    let build = program_exiting_with(7, directory.path())?;
    thread::scope(|scope| {
        for linkage in Linkage::ALL.repeat(3) {
            let build = build.clone().linkage(linkage);
            scope.spawn(move || assert_eq!(status_of(&build).unwrap(), Status::Exited(7)));
        }
    });
    Ok(())
}

#[test]
fn a_changed_header_rebuilds() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for status in [1, 2] {
        let build = program_exiting_with(status, directory.path())?;
        assert_eq!(status_of(&build)?, Status::Exited(status));
    }
    Ok(())
}
