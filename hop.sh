#!/bin/bash
s=$1; shift; rm -rf /tmp/hopdir; env Q_TRACE=2 "$@" ${H:-/tmp/h} run scenarios/$s.toml --duration ${D:-6}s --rate ${R:-3000} --dir /tmp/hopdir 2>&1 | grep -E '^(Latency|Relay ch|Node CPU|FAIL)' | tr -s ' ' | cut -c1-60
cat /tmp/hopdir/node-*/node.log | grep -a TRACE > /tmp/hop.trace
for c in 5 6 7; do awk -v c=$c '$4=="hop"{print $c}' /tmp/hop.trace | sort -n | awk '{v[n++]=$1} END{printf "[%d %d %d %d] ",v[int(n*.1)],v[int(n/2)],v[int(n*.67)],v[int(n*.95)]}'; done
sed 's/ms//g; s/[a-z]*=//g' /tmp/hop.trace | awk '$4=="cert"{n++;q+=$5;v+=$6;e+=$7} $4=="lat"{l+=$5;m++} END{printf "certs %d quorum %.1f verified %.1f entries %d enginelat %.0f\n",n,q/n,v/n,e/n,l/m}'
