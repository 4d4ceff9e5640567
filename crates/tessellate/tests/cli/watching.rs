//! Reports, `top`, metrics, the log, stalls and the progress line.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tessellate_harness::lacks;

use crate::live::{LiveJob, WORKER, signal};
use crate::support::{Owned, TESSELLATE, assert_refused, eventually, guest, tessellate};

/// `guests/crowd.c` keeps this beside its hot variable, and on its stacks.
const SECRET: &str = "GATTACA";

fn path(scratch: &TempDir, name: &str) -> String {
    format!("{}/{name}", scratch.path().display())
}

fn report(source: &str) -> Value {
    let outcome = tessellate(["report", source, "--json"]);
    serde_json::from_str(&outcome.stdout).unwrap_or_else(|_| panic!("{outcome}"))
}

fn events(log: &str) -> Vec<Value> {
    fs::read_to_string(log).unwrap().lines().map(|it| serde_json::from_str(it).unwrap()).collect()
}

fn has_symbol(location: &Value, name: &str) -> bool {
    location["symbol"].as_str().is_some_and(|it| it.starts_with(name))
}

fn names_the_culprits(run: &Value) -> bool {
    let (page, lock) = (&run["pages"][0], &run["locks"][0]);
    has_symbol(&page["data"], "shared_counter")
        && has_symbol(&page["code"], "bump_counter")
        && has_symbol(&lock["data"], "big_lock")
        && has_symbol(&lock["caller"], "take_turns")
}

#[test]
fn a_report_names_the_hot_page_and_lock_and_a_browser_shows_it() {
    let scratch = TempDir::new().unwrap();
    let (page, log) = (path(&scratch, "run.html"), path(&scratch, "log"));
    // A chain, so that every figure but the first node's is merged on its way.
    let options = ["--nodes", "3", "--fan-out", "1", "--report", &page, "--log", &log];
    let mut job = LiveJob::of("crowd", &options);
    eventually("the culprits", || {
        // Sooner, the misses of the start and the end could still outweigh them.
        let run = report(&job.job_dir);
        (names_the_culprits(&run) && run["pages"][0]["waited_s"].as_f64() > Some(3.0)).then_some(())
    });
    assert!(tessellate(["checkpoint", &job.job_dir]).succeeded());
    eventually("top to agree", || {
        let top = tessellate(["top", &job.job_dir]).stdout;
        (top.contains("running on 3 nodes") && top.contains("big_lock in crowd")).then_some(())
    });
    drop(job.launcher.0.stdin.take());
    assert_eq!((job.await_exit(), &*job.read("stdout")), (0, "ready\nagreed\n"));

    let run = report(&page);
    assert!(names_the_culprits(&run), "{run}");
    for node in 0..3 {
        assert!(run["nodes"][node]["total"]["remote_faults"].as_u64() > Some(0), "{run}");
        assert!(run["traffic"]["bytes"][node][(node + 1) % 3].as_u64() > Some(0), "{run}");
    }
    let summary = job.read("stderr");
    assert!(
        summary.trim_start().starts_with("Expect little or no gain") && !summary.contains('\x1b'),
        "{summary}"
    );
    let kinds = Vec::from_iter(events(&log).iter().map(|it| it["event"].clone()));
    assert!(["start", "epoch", "checkpoint", "end"].iter().all(|&it| kinds.contains(&it.into())));
    for text in [&page, &log].map(|it| fs::read_to_string(it).unwrap()) {
        assert!(!text.contains(SECRET));
    }
    check_in_browser(&scratch, &page);
}

/// A copy of the page is given a script that measures how it was laid out.
fn check_in_browser(scratch: &TempDir, page: &str) {
    let html = fs::read_to_string(page).unwrap();
    assert!(!["src=", "href=", "url(", "@import"].iter().any(|it| html.contains(it)));
    if lacks(&["chromium"]) {
        return;
    }
    let probe = r#"<script>
        document.querySelectorAll('details').forEach((it) => it.open = true);
        const box = (it) => document.querySelector(it).getBoundingClientRect();
        // As when no sample of a short run found a thread getting on.
        document.querySelector('#estimates .bar i').style.width = '0';
        const drawn = ['#verdict h1', '#estimates .bar i', '#timeline path.lock', '#traffic .sent', '#pages b', '#locks b'];
        const faults = drawn.filter((it) => !(box(it).width > 1 && box(it).height > 1));
        if (document.documentElement.scrollWidth > innerWidth) faults.push('too wide');
        const colours = [...document.querySelectorAll('#timeline path')].map((it) => getComputedStyle(it).fill);
        if (colours.includes('rgb(0, 0, 0)')) faults.push('no colour');
        document.title = 'faults: [' + faults + ']';
    </script>"#;
    let probed = path(scratch, "probed.html");
    fs::write(&probed, html.replace("default-src 'none';", "") + probe).unwrap();
    let output = Command::new("chromium")
        .args(["--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage"])
        .args(["--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND"])
        .arg(format!("--user-data-dir={}", path(scratch, "browser")))
        .args([
            "--window-size=800,600",
            "--timeout=60000",
            "--dump-dom",
            &format!("file://{probed}"),
        ])
        .output()
        .unwrap();
    let dom = String::from_utf8_lossy(&output.stdout);
    let title = dom.split_once("<title>").and_then(|(_, rest)| rest.split_once("</title>"));
    assert_eq!(
        title.map(|it| it.0),
        Some("faults: []"),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}

#[test]
fn a_stalled_job_says_which_node_and_page_it_waits_for() {
    let scratch = TempDir::new().unwrap();
    let log = path(&scratch, "log");
    let options = ["--nodes", "3", "--patience", "5m", "--log", &log, "--metrics", "127.0.0.1:0"];
    let mut job = LiveJob::of("crowd", &options);
    let address = events(&log)[0]["metrics"].as_str().unwrap().to_owned();
    let await_metric = |line: &str| {
        eventually(line, || {
            let (mut server, mut text) = (TcpStream::connect(&address).unwrap(), String::new());
            server.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
            server.read_to_string(&mut text).unwrap();
            assert!(text.starts_with("HTTP/1.1 200") && text.ends_with("# EOF\n"), "{text}");
            assert!(!text.contains(SECRET), "{text}");
            text.replace("{}", "").contains(line).then_some(())
        })
    };
    // One that says nothing must not keep the others out.
    let _mute = TcpStream::connect(&address).unwrap();
    await_metric("tessellate_thread_seconds_total{node=\"2\",doing=\"lock\"}");
    await_metric("tessellate_stalled 0");

    // If the node is caught without a hot page, it alone is waited for, and must be caught again.
    let stall = || job.status()["stall"].as_str().map(str::to_owned);
    let has_been_silent =
        |seconds| report(&job.job_dir)["nodes"][1]["silent_s"].as_f64() > Some(seconds);
    let names_page = |why: &str| why.contains("for page 0x") && why.contains("in crowd");
    eventually("a page to be waited for", || {
        signal(job.pids[1][WORKER], Signal::STOP);
        let why =
            eventually("a stall", || stall().filter(|it| names_page(it) || has_been_silent(10.0)));
        assert!(why.contains("waiting for node 1 ("), "{why}");
        await_metric("tessellate_stalled 1");
        signal(job.pids[1][WORKER], Signal::CONT);
        eventually("the stall to end", || stall().is_none().then_some(()));
        names_page(&why).then_some(())
    });
    job.assert_finishes();
    assert!(
        ["stall", "stall_over"]
            .iter()
            .all(|kind| events(&log).iter().any(|it| it["event"] == *kind))
    );
}

#[test]
fn a_deadlocked_program_is_told_which_lock() {
    let job = LiveJob::of("deadlock", &[]);
    let why = eventually("a stall", || job.status()["stall"].as_str().map(str::to_owned));
    assert!(why.contains("the lock at knot in deadlock"), "{why}");
}

#[test]
fn work_behind_a_wrapper_is_named_and_not_estimated() {
    let scratch = TempDir::new().unwrap();
    let (job_dir, said) = (path(&scratch, "job"), path(&scratch, "said"));
    let mut command = Command::new(TESSELLATE);
    command.args(["run", "--nodes", "2", "--job-dir", &job_dir, "--"]);
    // The work is in a grandchild, which must not outlive the test.
    command.args(["sh", "-c", "sh -c 'setpriv --pdeathsig KILL sha512sum /dev/zero; true'; true"]);
    let _launcher = Owned(command.stderr(fs::File::create(&said).unwrap()).spawn().unwrap());
    eventually("a warning", || {
        fs::read_to_string(&said).unwrap().contains("--binary sha512sum").then_some(())
    });
    assert!(report(&job_dir)["estimate"].is_null());
    let summary = tessellate(["report", &job_dir]).stdout;
    assert!(summary.contains("sha512sum") && !summary.contains("gain"), "{summary}");
}

#[test]
fn a_report_says_when_threads_were_spread_and_gathered() {
    let scratch = TempDir::new().unwrap();
    let job_dir = path(&scratch, "job");
    let mut command = Command::new(TESSELLATE);
    command.args(["run", "--nodes", "2", "--placement", "restless", "--job-dir", &job_dir]);
    command.arg(guest("crowd")).stdin(Stdio::piped()).stdout(Stdio::null());
    let _launcher = Owned(command.spawn().unwrap());
    eventually("both to be reported", || {
        let text = tessellate(["report", &job_dir, "--details"]).stdout;
        (text.contains("spread on 2 nodes: ") && text.contains("gathered on 1 node: "))
            .then_some(())
    });
}

/// What a terminal is sent while `command` runs in a shell.
fn on_terminal(command: &str) -> String {
    let mut script = Command::new("script");
    script.args(["--quiet", "--return", "--command", command, "/dev/null"]).env("TERM", "xterm");
    let output = script.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn progress_is_shown_only_on_a_terminal_and_gives_way_to_the_program() {
    if lacks(&["script"]) {
        return;
    }
    let (scratch, crowd) = (TempDir::new().unwrap(), guest("crowd"));
    let (out, err) = (path(&scratch, "out"), path(&scratch, "err"));
    let run = |options: &str, redirections: &str| {
        // The program's input ends only when the launcher has had time to draw.
        let log = path(&scratch, &format!("log{}", options.len() + redirections.len()));
        let wait = format!("until grep -qs epoch {log}; do sleep 0.1; done; sleep 2.5");
        let job = format!("{TESSELLATE} run --log {log} {options} -- {}", crowd.display());
        on_terminal(&format!("({wait}) | {job} {redirections}"))
    };
    let cases =
        [("", ""), ("", &*format!(">{out}")), ("", &*format!("2>{err}")), ("--no-progress", "")];
    let [shared, alone, redirected, unwanted] = std::thread::scope(|scope| {
        cases
            .map(|(options, to)| scope.spawn(move || run(options, to)))
            .map(|it| it.join().unwrap())
    });
    assert!(shared.contains("cores busy") && shared.contains("\r\x1b[Kagreed\r\n"), "{shared:?}");
    assert!(alone.contains("running on 1 node (") && alone.contains("this machine alone"));
    assert!(alone.contains("cores busy") && alone.contains("\r\x1b[Ktessellate: in "), "{alone:?}");
    assert!(alone.lines().last().unwrap().contains("cores on average"), "{alone:?}");
    assert_eq!([redirected, unwanted], ["ready\r\nagreed\r\n"; 2]);
    assert_eq!([out, err].map(|it| fs::read_to_string(it).unwrap()), ["ready\nagreed\n", ""]);
}

#[test]
fn it_gives_way_to_output_that_was_held_too() {
    let scratch = TempDir::new().unwrap();
    let (log, crowd) = (path(&scratch, "log"), guest("crowd"));
    let wait = format!("until grep -qs epoch {log}; do sleep 0.1; done; sleep 2.5");
    let job = format!("{TESSELLATE} run --nodes 2 --log {log} -- {}", crowd.display());
    let shown = on_terminal(&format!("({wait}) | {job}"));
    assert!(shown.contains("cores busy") && shown.contains("\r\x1b[Kready\r\n"), "{shown:?}");
}

#[test]
fn the_progress_line_says_when_threads_are_kept_on_one_node() {
    let shown = on_terminal(&format!("{TESSELLATE} run --nodes 2 -- sleep 2.5"));
    assert!(
        shown.contains("threads kept on one node") && shown.contains("never left"),
        "{shown:?}"
    );
}

#[test]
fn top_takes_keys_and_gives_the_terminal_back() {
    let (job, scratch) = (LiveJob::on_three_nodes(), TempDir::new().unwrap());
    let screen = path(&scratch, "screen");
    let mut script = Command::new("script");
    let top = format!("stty cols 80 rows 24; {TESSELLATE} top {}", job.job_dir);
    script.args(["--quiet", "--return", "--flush", "--command", &top, &screen]);
    let mut script = Owned(script.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap());
    let shows = |text| fs::read_to_string(&screen).ok().filter(|it| it.contains(text)).map(drop);
    eventually("the table", || shows("Queued"));
    let mut keys = script.0.stdin.take().unwrap();
    keys.write_all(b"c").unwrap();
    eventually("a checkpoint", || (job.status()["checkpoints_committed"] == 1).then_some(()));
    keys.write_all(b"q").unwrap();
    assert!(eventually("top to end", || script.0.try_wait().unwrap()).success());
    assert!(shows("\x1b[?1049l").is_some() && job.status()["state"] == "running");
}

#[test]
fn a_job_on_another_machine_is_followed_through_its_notes() {
    let job = LiveJob::on_three_nodes();
    let (scratch, notes) = (TempDir::new().unwrap(), ["status.json", "live.json"]);
    let read = |name| fs::read(Path::new(&job.job_dir).join(name)).ok();
    let [mut status, live] = notes
        .map(|name| serde_json::from_slice::<Value>(&eventually(name, || read(name))).unwrap());
    fs::write(path(&scratch, notes[1]), live.to_string()).unwrap();
    let ask = |command: &str, status: &Value| {
        fs::write(path(&scratch, notes[0]), status.to_string()).unwrap();
        tessellate([command, &path(&scratch, "")])
    };
    assert!(ask("status", &status).stdout.starts_with("halted"));
    status["launcher_host"] = "far".into();
    assert!(ask("status", &status).stdout.starts_with("running"));
    assert!(ask("top", &status).stdout.contains("running on 3 nodes"));
    assert_refused(&ask("checkpoint", &status), 125, &["runs on far"]);
    status["time_s"] = 0.into();
    assert!(ask("status", &status).stdout.starts_with("halted"));
}

#[test]
fn mistakes_get_one_line() {
    let manifest = Path::new(env!("CARGO_MANIFEST_DIR")).join("Cargo.toml");
    assert_refused(&tessellate(["report", manifest.to_str().unwrap()]), 125, &["not a report"]);
    assert_refused(&tessellate(["top", "/"]), 125, &["no job is running"]);
    for option in ["--report", "--log", "--metrics"] {
        assert_refused(&tessellate(["run", option, "/no/where", "true"]), 125, &["/no/where"]);
    }
}
