use tessellate_types::NodeId;

/// Deals threads round the nodes. The main thread is number zero.
pub fn spread(ordinal: u64, nodes: u16) -> NodeId {
    NodeId((ordinal % u64::from(nodes)) as u16)
}
