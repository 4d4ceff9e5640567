//! Manual pages and shell completions, made from the command line's own description.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

use crate::cli::Command;

/// `tessellate.1`, and a page for each subcommand.
pub fn write_pages(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)
        .and_then(|()| clap_mangen::generate_to(public_commands(), directory))
        .with_context(|| format!("cannot write in {}", directory.display()))
}

pub fn print_completions(shell: Shell) {
    clap_complete::generate(shell, &mut public_commands(), "tessellate", &mut io::stdout());
}

/// The generators would list the hidden ones too.
fn public_commands() -> clap::Command {
    let all = Command::command();
    let public = all.get_subcommands().filter(|command| !command.is_hide_set()).cloned();
    clap::Command::new("tessellate")
        .version(crate::VERSION)
        .about(all.get_about().cloned().unwrap_or_default())
        .subcommands(public)
}
