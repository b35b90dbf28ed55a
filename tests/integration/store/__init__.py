"""Flow records, the partition map and cluster time."""
