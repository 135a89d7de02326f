<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <!-- Every mode is given, so that the nodes' user can read it whatever the builder's umask. -->
  <files>
    <file>
      <source>${project.build.directory}/dist/gavel</source>
      <fileMode>0755</fileMode>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>${project.build.directory}/dist</directory>
      <outputDirectory>.</outputDirectory>
      <fileMode>0644</fileMode>
      <directoryMode>0755</directoryMode>
      <excludes>
        <exclude>gavel</exclude>
        <exclude>jvm/prepared-*/**</exclude>
      </excludes>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <fileMode>0644</fileMode>
      <directoryMode>0755</directoryMode>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>LICENSE*</include>
        <include>docs/**</include>
        <include>deploy/**</include>
        <!-- What those pages link to. -->
        <include>journal/**</include>
        <include>bench/**/README.md</include>
        <include>testing/*/README.md</include>
        <include>experiments/**/README.md</include>
        <include>testing/known-issues/expected-failures.txt</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
