//! Segments' file names, such as `0-12-node3` and `0-12-node3.1`.

use tessellate_types::{Author, Checkpoint, Epoch, JobId, NodeId, Segment};

pub fn of(Segment { epoch, checkpoint, author, .. }: Segment) -> String {
    let author = match author {
        Author::Node(node) => &format!("node{}", node.0),
        Author::Stripe(node, stripe) => &format!("node{}.{stripe}", node.0),
        Author::Files => "files",
        Author::MoreFiles(part) => &format!("files.{part}"),
        Author::Manifest => "manifest",
        Author::Record => "record",
    };
    format!("{}-{}-{author}", epoch.0, checkpoint.0)
}

pub fn parse(job: JobId, name: &str) -> Option<Segment> {
    let mut parts = name.splitn(3, '-');
    let epoch = Epoch(parts.next()?.parse().ok()?);
    let checkpoint = Checkpoint(parts.next()?.parse().ok()?);
    let author = match parts.next()? {
        "files" => Author::Files,
        "manifest" => Author::Manifest,
        "record" => Author::Record,
        name if name.starts_with("files") => {
            Author::MoreFiles(name.split_once('.')?.1.parse().ok()?)
        }
        name => {
            let (node, stripe) = name.split_once('.').unwrap_or((name, "0"));
            Author::of_stripe(
                NodeId(node.strip_prefix("node")?.parse().ok()?),
                stripe.parse().ok()?,
            )
        }
    };
    Some(Segment { job, epoch, checkpoint, author }).filter(|&it| of(it) == name)
}
