// Assembles each sample on spanvm. Only the prefix of one command knows of that. See README.md.

params.reads = 'reads/*.fa'
// On a cluster: --guest '--config /path/to/cluster.toml'
params.guest = '--nodes 4 --cpus 4 --memory 1G'

process ASSEMBLE {
    // A cluster runs one guest at a time.
    maxForks 1
    publishDir 'results', mode: 'copy'

    input:
    path reads

    output:
    path "${reads.baseName}.contigs.fa"

    script:
    """
    spanvm run ${params.guest} --workdir . -- minia -in ${reads} -kmer-size 31 -abundance-min 3 -nb-cores 4 -out ${reads.baseName}
    """
}

workflow {
    ASSEMBLE(channel.fromPath(params.reads))
}
