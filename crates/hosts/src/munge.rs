//! MUNGE, by which Slurm's own processes prove their user to each other.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};

const USUAL_CONFIGURATION: &str = "/etc/slurm/slurm.conf";
const USUAL_SOCKET: &str = "/run/munge/munge.socket.2";
const MOST_INCLUDES: u32 = 8;

#[derive(Clone)]
pub struct Munge {
    pub socket: PathBuf,
    /// As MUNGE shows us, which in a user namespace is not as we see ourselves.
    user: String,
}

impl Munge {
    /// `None` if Slurm does without it here. Nobody on the network has a say in that.
    pub fn of_slurm() -> Option<Munge> {
        let path = env::var_os("SLURM_CONF").unwrap_or(USUAL_CONFIGURATION.into());
        let configuration = with_includes(path.as_ref(), MOST_INCLUDES);
        // With another scheme, MUNGE may run here and not on the nodes.
        let is_used = setting(&configuration, "AuthType").is_none_or(|it| it.ends_with("munge"));
        let socket = is_used.then(|| socket_in(&configuration).unwrap_or(USUAL_SOCKET))?;
        Munge::at(socket.as_ref()).ok()
    }

    pub fn at(socket: &Path) -> Result<Munge> {
        let (user, _) = open(socket, &run("munge", socket, "")?)?;
        Ok(Munge { socket: socket.into(), user })
    }

    pub fn sign(&self, text: &str) -> Result<String> {
        run("munge", &self.socket, text)
    }

    /// What a credential says, if our user made it.
    pub fn verify(&self, credential: &str) -> Result<String> {
        let (user, said) = open(&self.socket, credential)?;
        ensure!(user == self.user, "user {user} is at the other end of Slurm's connection");
        Ok(said)
    }
}

/// Who made a credential, and what it says.
fn open(socket: &Path, credential: &str) -> Result<(String, String)> {
    let text = run("unmunge", socket, credential)?;
    let (facts, said) = text.split_once("\n\n").unwrap_or((&text, ""));
    let user = facts.lines().find_map(|line| line.strip_prefix("UID:")?.rsplit_once('('));
    Ok((user.context("unmunge names no user")?.1.trim_end_matches(')').into(), said.into()))
}

fn run(program: &str, socket: &Path, input: &str) -> Result<String> {
    let mut command = Command::new(program);
    command.arg("--socket").arg(socket);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("put {program} on the PATH"))?;
    // If it has failed already, it says why.
    let _ = child.stdin.take().expect("piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    let [text, complaint] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(
        output.status.success(),
        "{program} ended with {}: {}",
        output.status,
        complaint.trim()
    );
    Ok(text.into())
}

/// `depth` ends a file that includes itself.
fn with_includes(path: &Path, depth: u32) -> String {
    let text = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let cluster = setting(&text, "ClusterName")
        .map(String::from)
        .or(env::var("SLURM_CLUSTER_NAME").ok())
        .unwrap_or_default();
    let expand = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [word, name, ..] if word.eq_ignore_ascii_case("Include") && depth > 0 => {
            with_includes(&path.with_file_name(name.replace("%c", &cluster)), depth - 1)
        }
        _ => format!("{line}\n"),
    };
    text.lines().map(expand).collect()
}

fn setting<'a>(configuration: &'a str, wanted: &str) -> Option<&'a str> {
    let lines = configuration.lines().filter_map(|line| line.split('#').next()?.split_once('='));
    let mut values = lines.filter(|(name, _)| name.trim().eq_ignore_ascii_case(wanted));
    values.next_back()?.1.split_whitespace().next().map(|it| it.trim_matches('"'))
}

fn socket_in(configuration: &str) -> Option<&str> {
    let mut options = setting(configuration, "AuthInfo")?.split(',');
    options.find_map(|it| it.strip_prefix("socket=").or(it.starts_with('/').then_some(it)))
}

#[cfg(test)]
mod tests {
    use super::socket_in;

    #[test]
    fn the_socket_is_the_one_that_slurm_uses() {
        assert_eq!(socket_in("A=b\nauthinfo = ttl=5,socket=/a/b # c\n"), Some("/a/b"));
        assert_eq!(socket_in("AuthInfo=/a/b"), Some("/a/b"));
        assert_eq!(socket_in("#AuthInfo=socket=/a\nAuthInfo=ttl=5"), None);
    }
}
