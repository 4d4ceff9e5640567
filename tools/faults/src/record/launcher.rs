//! Starts launchers, and listens to them.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use anyhow::Result;

use super::workload::{STDOUT, WORK};
use super::{Job, Setup, Workload};
use crate::history::{
    ASKS_FOR_COUNT, ASKS_FOR_REMOVAL, ASKS_FOR_RESET, ASKS_FOR_TRUST, Event, LISTS_FILES,
    asks_for_reset, asks_for_trust,
};
use crate::shell;

#[derive(Clone, Copy)]
pub struct Launcher {
    pub pid: u32,
    /// Once it has ended: its exit status, unless it was killed.
    pub end: Option<Option<i32>>,
}

impl Launcher {
    pub fn is_alive(&self) -> bool {
        self.end.is_none()
    }
}

impl Job {
    /// The same command again. Whoever reads its pipe has all that went down the last one.
    pub fn rerun(self: &Arc<Job>) -> Result<()> {
        self.run(if self.setup.stdout_is_file { &[] } else { &["--stdout-is-log"] })
    }

    pub(super) fn run(self: &Arc<Job>, options: &[&str]) -> Result<()> {
        let mut command = self.tessellate();
        self.add_options(command.arg("run")).args(options).arg("--").args(self.program());
        self.launch(command)
    }

    /// The shell becomes the launcher, so that it and the program have the same output.
    pub(super) fn adopt(self: &Arc<Job>) -> Result<()> {
        let script = r#""${@:2:$1}" & sleep 1; exec "${@:$1+2}" $!"#;
        let (program, adoption, mut command) =
            (self.program(), self.tessellate(), Command::new("bash"));
        command.args(["-c", script, "bash", &program.len().to_string()]).args(program);
        self.add_options(
            command.arg(adoption.get_program()).args(adoption.get_args()).arg("adopt"),
        );
        self.launch(command)
    }

    fn add_options<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        let setup = &self.setup;
        command.args(["--placement", &setup.placement, "--hosts", &setup.hosts.join(",")]);
        command.arg("--key").arg(&setup.key).arg("--job-dir").arg(self.job_dir());
        command.args(&setup.options)
    }

    fn program(&self) -> Vec<String> {
        let Setup { workload, programs, hosts, arguments, .. } = &self.setup;
        [workload.command(programs, hosts.len()), arguments.clone()].concat()
    }

    pub fn resume(self: &Arc<Job>, options: &[&str]) -> Result<()> {
        let mut command = self.tessellate();
        command.arg("resume").arg(self.job_dir()).args(options);
        self.launch(command)
    }

    /// If we run under `nohup`, it would ignore a hang-up too.
    fn tessellate(&self) -> Command {
        let mut command = Command::new("env");
        command.arg("--default-signal=HUP").arg(&self.setup.tessellate);
        command
    }

    pub fn has_launcher(&self) -> bool {
        self.launchers.lock().iter().any(Launcher::is_alive)
    }

    pub fn has_finished(&self) -> bool {
        self.launchers.lock().iter().any(|launcher| launcher.end == Some(Some(0)))
    }

    fn launch(self: &Arc<Job>, mut command: Command) -> Result<()> {
        let stdout = match self.setup.stdout_is_file {
            true => File::options().create(true).append(true).open(self.path(STDOUT))?.into(),
            false => Stdio::piped(),
        };
        command.current_dir(self.path(WORK)).stdin(Stdio::null());
        let child = command.stdout(stdout).stderr(Stdio::piped()).spawn()?;

        let mut launchers = self.launchers.lock();
        let launcher = launchers.len();
        launchers.push(Launcher { pid: child.id(), end: None });
        let arguments =
            Vec::from_iter(command.get_args().map(|it| it.to_string_lossy().into_owned()));
        self.history.note(Event::Launched { launcher, arguments: arguments.clone() });
        drop(launchers);
        self.watch(move |job| job.listen(launcher, child, &arguments));
        Ok(())
    }

    fn listen(self: &Arc<Job>, launcher: usize, mut child: Child, arguments: &[String]) {
        let (stdout, stderr) = (child.stdout.take(), child.stderr.take().expect("it is piped"));
        let last_words = thread::scope(|scope| {
            scope.spawn(|| stdout.map(|pipe| self.read_stdout(launcher, pipe)));
            self.read_stderr(launcher, stderr)
        });
        self.note_adoption();
        let status = child.wait().expect("it is our child").code();
        self.history.note(Event::Exited { launcher, status });
        // Its words may name the same options as a halt's, but whoever stopped the job goes on with it.
        let is_stop = last_words.starts_with("tessellate: stopped ");
        if !self.is_closed()
            && !is_stop
            && let Err(error) = self.do_as_told(&last_words, arguments)
        {
            self.history.note(Event::Refused { command: "resume".into(), why: error.to_string() });
        }
        self.launchers.lock()[launcher].end = Some(status);
    }

    /// Four halts ask the operator to do something, and to resume. One may follow another.
    fn do_as_told(self: &Arc<Job>, last_words: &str, given: &[String]) -> Result<()> {
        let is_talking = self.setup.workload == Workload::TalkingLedger;
        let again = |option: &'static str| given.iter().any(|it| it == option).then_some(option);
        let resume = |new: &[&str], old| self.resume(&[new, again(old).as_slice()].concat());
        if last_words.contains(ASKS_FOR_COUNT) {
            let mut counts = vec![format!("{}", self.piped_bytes.load(SeqCst))];
            if self.setup.workload == Workload::AdoptedLedger {
                counts
                    .extend(["--output-before-adoption".into(), self.note_adoption().to_string()]);
            }
            let words = [ASKS_FOR_COUNT].into_iter().chain(counts.iter().map(String::as_str));
            resume(&Vec::from_iter(words), ASKS_FOR_RESET)?;
        } else if asks_for_reset(last_words) && is_talking && again(ASKS_FOR_RESET).is_none() {
            resume(&[ASKS_FOR_RESET], ASKS_FOR_REMOVAL)?;
        } else if asks_for_trust(last_words) && again(ASKS_FOR_TRUST).is_none() {
            let options = given.iter().map(String::as_str).skip_while(|it| *it != "--from-copies");
            self.resume(&Vec::from_iter(options.chain([ASKS_FOR_TRUST])))?;
        } else if last_words.contains(ASKS_FOR_REMOVAL) {
            // They are quoted for a shell.
            let script = r#"eval "path=$1 old=$2"; [[ $path = "$3"/* ]] || exit 0
                if [[ $old ]]; then mv -T -- "$path" "$old"; else rm -r -- "$path"; fi"#;
            let mut has_moved = false;
            for item in last_words.split(LISTS_FILES).skip(1).flat_map(|list| list.split(", ")) {
                let (word, old) = match item.split_once(" (was ") {
                    Some((word, old)) => (word, old.trim_end_matches(')')),
                    None if item.ends_with(" (older)") => continue,
                    None => (item, ""),
                };
                has_moved |= !old.is_empty();
                let words = ["-c", script, "bash", word, old];
                shell::run(Command::new("bash").args(words).arg(self.path(WORK)))?;
            }
            // What is back in its place may hold more.
            resume((!has_moved).then_some(ASKS_FOR_REMOVAL).as_slice(), ASKS_FOR_RESET)?;
        }
        Ok(())
    }

    /// Returns how much output had come by then. No more comes until the next checkpoint.
    fn note_adoption(&self) -> usize {
        *self.bytes_before_adoption.get_or_init(|| self.piped_bytes.load(SeqCst))
    }

    fn read_stdout(&self, launcher: usize, mut pipe: impl Read) {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(size @ 1..) = pipe.read(&mut buffer) {
            self.piped_bytes.fetch_add(size, SeqCst);
            let text = String::from_utf8_lossy(&buffer[..size]).into();
            self.history.note(Event::Piped { launcher, text });
        }
    }

    /// Returns the launcher's own last message.
    fn read_stderr(&self, launcher: usize, pipe: impl Read) -> String {
        let mut last_words = String::new();
        for line in BufReader::new(pipe).split(b'\n').map_while(Result::ok) {
            let line = String::from_utf8_lossy(&line).into_owned();
            if let Some(address) = line.strip_prefix("ledger pulse ") {
                self.pulses.lock().extend(u64::from_str_radix(address, 16));
            }
            if line.starts_with("tessellate: adopted") {
                self.note_adoption();
            }
            if line.starts_with("tessellate") {
                last_words.clone_from(&line);
            }
            self.history.note(Event::Stderr { launcher, line });
        }
        last_words
    }
}
