// UNTESTED: Debian does not package Nextflow, so the tests cannot run this.
//
//     nextflow run main.nf --reads 'reads/*_{1,2}.fq'

params.reads = 'reads/*_{1,2}.fq'
params.jobs = "${launchDir}/assembling"

process ASSEMBLE {
    executor 'slurm'
    clusterOptions '--nodes=4 --exclusive --mem=0 --no-kill'
    time '12h'
    // Nextflow has its own wrapper warned of the time limit with SIGUSR2, which ends the task with 140.
    errorStrategy { task.exitStatus in [140, 143] ? 'retry' : 'terminate' }
    maxRetries 5
    publishDir 'contigs', mode: 'copy'

    // Each retry has a new work directory, and a job can go on only at the paths where it began.
    // So the reads are not staged, and the program runs in a directory that is the sample's own.
    input:
    tuple val(sample), val(reads)

    output:
    path "${sample}.fa"

    // Nextflow's wrapper must live to record the status, and it stops at the first command that fails.
    // It pipes a task's output through `tee`, to a new log each time.
    script:
    """
    mkdir -p '${params.jobs}/${sample}'
    (
        cd '${params.jobs}/${sample}'
        exec tessellate run --stdout-is-log --script-checks-status -- skesa --reads '${reads[0]},${reads[1]}' --contigs_out contigs.fa
    )
    mv '${params.jobs}/${sample}/contigs.fa' '${sample}.fa'
    """
}

workflow {
    ASSEMBLE(Channel.fromFilePairs(params.reads))
}
