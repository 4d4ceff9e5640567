//! One line for a command line that is wrong.

use std::env;
use std::ffi::OsString;

use clap::CommandFactory;
use clap::error::{Error, ErrorKind};
use tessellate_launcher::tell_user;

use super::Command;

const FORM: &str = "write `tessellate run [OPTIONS] -- PROGRAM [ITS ARGUMENTS]`";

/// Help and the version come as errors too, and are printed whole.
pub fn explain(error: &Error) {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        let _ = error.print();
        return;
    }
    let text = error.to_string();
    let complaint = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    let complaint = Vec::from_iter(complaint.split_whitespace()).join(" ");
    if let Some(habit) = habit_of_mpi(&complaint) {
        return tell_user(habit);
    }
    let commands = Command::command();
    let command = env::args_os().nth(1).and_then(|word| commands.find_subcommand(word));
    let command = command.map(clap::Command::get_name);

    let mut tips = text.lines().filter_map(|line| line.trim().strip_prefix("tip: "));
    let likeness = tips.find(|tip| tip.contains("similar"));
    let is_misplaced =
        command.is_none() || command == Some("run") && error.kind() == ErrorKind::UnknownArgument;
    let advice = likeness.or(is_misplaced.then_some(FORM)).map(|advice| format!("; {advice}"));
    let help = command.map_or("--help".into(), |name| format!("{name} --help"));
    tell_user(format_args!("{complaint}{} (see `tessellate {help}`)", advice.unwrap_or_default()));
}

/// What someone who is used to `mpirun` probably meant.
fn habit_of_mpi(complaint: &str) -> Option<&'static str> {
    let gave = |option: &str| env::args_os().any(|word| word == option);
    if gave("-np") && complaint.contains("--nodes") {
        return Some(
            "there is no -np: a job uses all of its allocation or --hostfile, and --nodes N tries it on this machine",
        );
    }
    (gave("--hosts") && complaint.contains("--key")).then_some(
        "--hosts is for machines where `tessellate node` is running: to use ssh, list them in a --hostfile",
    )
}

/// All that follows the program's name is the program's, so the job would quietly use one node.
pub fn warn_of_late_options(command: &[OsString]) {
    let is_set_apart = env::args_os().nth_back(command.len()).is_some_and(|word| word == "--");
    let mut names = command.iter().filter_map(|word| word.to_str()?.split('=').next());
    let late = names.find(|name| ["--nodes", "--hosts", "--hostfile"].contains(name));
    if let Some(option) = late.filter(|_| !is_set_apart) {
        tell_user(format_args!(
            "warning: {option} goes to the program: if it is for Tessellate, {FORM}"
        ));
    }
}
